- name: Wait until the archive and every mirror work
  # With the coordinator's environment, which opens a bucket.
  ansible.builtin.command: >-
    systemd-run --wait --pipe --quiet --collect --uid=tutti --property=EnvironmentFile=-/etc/tutti/coordinator.env
    tutti ledger status --quick --config /etc/tutti/tutti.toml
  changed_when: false
  register: ledger
  until: ledger is succeeded
  retries: "{{ (tutti_wait_seconds | default(600) | int) // 2 }}"
  delay: 2
