- name: See whether the installed program keeps its ledger on etcd
  ansible.builtin.command: grep --quiet --no-messages etcd /lib/systemd/system/tutti-ledger.service
  changed_when: false
  failed_when: false
  check_mode: false
  register: earlier_unit

- name: Note that
  ansible.builtin.set_fact:
    has_earlier_program: "{{ earlier_unit.rc == 0 }}"
