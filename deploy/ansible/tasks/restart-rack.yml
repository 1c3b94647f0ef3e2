- name: Check that batches are still admitted without rack {{ rack }}
  run_once: true
  vars:
    workers: "{{ (status.stdout | from_json).workers }}"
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
