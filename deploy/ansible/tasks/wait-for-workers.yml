- name: Wait until every worker is connected and holds its keys
  run_once: true
  delegate_to: "{{ groups.coordinators[0] }}"
  ansible.builtin.command: >-
    timeout {{ tutti_wait_seconds | default(600) }} tutti status --wait-ready --json --config /etc/tutti/tutti.toml
  changed_when: false
  register: status

- name: Wait until they hold every queue's keys
  run_once: true
  delegate_to: "{{ groups.coordinators[0] }}"
  ansible.builtin.command: >-
    timeout {{ tutti_wait_seconds | default(600) }}
    tutti status --wait-ready --json --queue {{ item }} --config /etc/tutti/tutti.toml
  loop: "{{ (status.stdout | from_json).queues | map(attribute='name') | list }}"
  changed_when: false
  register: queue_statuses
