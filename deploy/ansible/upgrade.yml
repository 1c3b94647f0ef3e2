# Moves a running cluster to the release in `tutti_package`, with no stop. It can be run again if it is cut short. It
# refuses a cluster whose ledger is on etcd, which needs import.yml. See docs/operating/upgrading.md.

- name: Check that at most two releases will meet
  hosts: coordinators[0]
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/refuse-earlier.yml
    - ansible.builtin.import_tasks: tasks/copy-package.yml

    # A version such as 0.3.0+local is another package of the release 0.3.0.
    - name: Read the package's release
      ansible.builtin.shell: dpkg-deb --field /var/cache/tutti.deb Version | cut -d+ -f1
      changed_when: false
      register: wanted

    - ansible.builtin.import_tasks: tasks/wait-for-ledger.yml
    - ansible.builtin.import_tasks: tasks/wait-for-workers.yml

    - name: Check that there is a queue
      ansible.builtin.assert:
        that: (status.stdout | from_json).queues != []
        fail_msg: Only a queue's status names the releases that run. Add a queue, or run site.yml and restart.yml, which check none.
        quiet: true

    - name: Check the releases that run
      vars:
        running: "{{ (status.stdout | from_json).releases | list }}"
      ansible.builtin.assert:
        that: running | difference([wanted.stdout]) | length <= 1
        fail_msg: The cluster runs {{ running | join(' and ') }}. Bring it to one of those before {{ wanted.stdout }}.
        quiet: true

- ansible.builtin.import_playbook: site.yml
- ansible.builtin.import_playbook: restart.yml

- name: Check that the upgrade is complete
  hosts: coordinators[0]
  become: true
  gather_facts: false
  tasks:
    - name: Wait until every node runs the package's release
      ansible.builtin.command: tutti status --json --config /etc/tutti/tutti.toml
      changed_when: false
      register: status
      failed_when: status.stdout == '' or (status.stdout | from_json).releases | list != [wanted.stdout]
      until: status is succeeded
      retries: 10
      delay: 2

# Two builds may share a release's number.
- name: Check that every node runs the package's very program
  hosts: coordinators:workers
  become: true
  gather_facts: false
  tasks:
    - name: Compare each service's program with the package's
      ansible.builtin.shell: >-
        dpkg-deb --fsys-tarfile /var/cache/tutti.deb | tar --extract --to-stdout ./usr/bin/tutti
        | cmp - "/proc/$(systemctl show --property=MainPID --value {{ item }})/exe"
      loop: >-
        {{ (['tutti-coordinator'] if inventory_hostname in groups.coordinators else [])
           + (['tutti-ledger'] if inventory_hostname in groups.coordinators and tutti_archive == 'members' else [])
           + (['tutti-backup'] if inventory_hostname == groups.coordinators[0] and tutti_backup is defined else [])
           + (['tutti-worker'] if inventory_hostname in groups.workers else []) }}
      changed_when: false
      register: program
      until: program is succeeded
      retries: 3
      delay: 2
