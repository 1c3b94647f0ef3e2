# Until the coordinators are restarted, they still expect a worker that has left the inventory, and never call the cluster
# ready. So the inventory's number of workers will do too. Such a worker may also still run, and make up the number for a
# dead one. So each of the inventory's workers must be alive under its own name.
#
# The exit code of `tutti status` is no guide: it also fails while a whole cluster refuses batches, as with a full backlog,
# and the cure for that may be the very setting that waits to be applied. The condition belongs in `failed_when`: if that
# is simply false, a task succeeds even when its retries run out.
- vars:
    seen: "{{ answer.stdout | from_json }}"
    workers_listed: >-
      {{ hostvars[groups.coordinators[0]].tutti_coordinator_settings.workers | default(groups.workers | length) }}
    has_all_listed: >-
      {{ seen.workers.expected > workers_listed | int and seen.workers.alive >= workers_listed | int and seen.keys_missing == 0
         and seen.problems | select('search', 'in a long try|still connecting|being fetched') | list | length == 0 }}
    missing: >-
      {% set alive = seen.alive_workers %}
      {% for host in groups.workers
         if hostvars[host].tutti_worker_settings.name | default(hostvars[host].tutti_worker_name) | default(host) | string
            not in alive %}
      {{ host }}
      {% endfor %}
    # With no queue, the status has only the workers' names, and they have no keys to hold.
    is_whole: >-
      {{ missing | trim == ''
         and (seen.queues == [] or seen['keys'] is not none and (seen.ready or has_all_listed | bool)) }}
    # With no retries, Ansible ignores `until`.
    retries_max: "{{ [(tutti_wait_seconds | default(600) | int) // 2, 1] | max }}"
  run_once: true
  delegate_to: "{{ groups.coordinators[0] }}"
  block:
    - name: Wait until every worker is connected and holds its keys
      vars:
        answer: "{{ status }}"
      ansible.builtin.command: tutti status --json --config /etc/tutti/tutti.toml
      changed_when: false
      register: status
      failed_when: answer.stdout == '' or not is_whole | bool
      until: answer is succeeded
      retries: "{{ retries_max }}"
      delay: 2

    - name: Wait until they hold every queue's keys
      vars:
        answer: "{{ queue_statuses }}"
      ansible.builtin.command: tutti status --json --queue {{ item }} --config /etc/tutti/tutti.toml
      loop: "{{ (status.stdout | from_json).queues | map(attribute='name') | list }}"
      changed_when: false
      register: queue_statuses
      failed_when: answer.stdout == '' or not is_whole | bool
      until: answer is succeeded
      retries: "{{ retries_max }}"
      delay: 2
