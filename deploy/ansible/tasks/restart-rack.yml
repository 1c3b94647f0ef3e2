- ansible.builtin.import_tasks: wait-for-ledger.yml
  run_once: true
  delegate_to: "{{ groups.coordinators[0] }}"

- name: Check that every queue still admits batches without rack {{ rack }}
  run_once: true
  vars:
    workers: "{{ queue_statuses.results | map(attribute='stdout') | map('from_json') | map(attribute='workers') | max(attribute='needed') }}"
    size: "{{ racks.values() | select('equalto', rack) | list | length }}"
  ansible.builtin.assert:
    that: workers.alive - size | int >= workers.needed
    fail_msg: >-
      Rack {{ rack }} has {{ size }} of the {{ workers.alive }} workers, and {{ workers.needed }} are needed.
      Add workers, or restart part of it with --limit.
    quiet: true

# Each hands its slices over first.
- name: Restart the workers of rack {{ rack }}
  when: own_rack == rack
  ansible.builtin.systemd_service:
    name: tutti-worker
    state: restarted

- ansible.builtin.import_tasks: wait-for-workers.yml
