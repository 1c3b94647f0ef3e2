- name: Wait until all the ledger's members work, and no copy is damaged
  ansible.builtin.command: tutti ledger status --config /etc/tutti/tutti.toml
  changed_when: false
  register: ledger
  until: ledger is succeeded
  retries: "{{ (tutti_wait_seconds | default(600) | int) // 2 }}"
  delay: 2
