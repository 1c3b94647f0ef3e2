- ansible.builtin.import_tasks: wait-for-ledger.yml
  run_once: true
  delegate_to: "{{ groups.coordinators[0] }}"

- name: Wait until every coordinator can use the ledger
  run_once: true
  delegate_to: "{{ groups.coordinators[0] }}"
  ansible.builtin.uri:
    url: https://{{ item }}:7700/readyz
    ca_path: /etc/tutti/credentials/api-ca.pem
    use_proxy: false
  loop: "{{ groups.coordinators }}"
  register: readiness
  until: readiness is succeeded
  retries: "{{ (tutti_wait_seconds | default(600) | int) // 2 }}"
  delay: 2

- name: Check that every queue still admits batches without rack {{ rack }}
  when: queue_statuses.results | length > 0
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
