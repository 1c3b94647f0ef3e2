- name: Copy the package
  ansible.builtin.copy:
    src: "{{ tutti_package }}"
    dest: /var/cache/tutti.deb
    mode: "644"
