# Moves a cluster whose ledger is on etcd to the release in `tutti_package`. It stops the cluster, has the earlier program
# write a backup, installs, and imports that backup. It changes no earlier data, and can be run again if it is cut short.
# See docs/operating/ansible.md.

- name: Check the inventory and the machines
  hosts: coordinators:workers
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/check-inventory.yml

    - name: Check that every coordinator takes part
      run_once: true
      ansible.builtin.assert:
        that: groups.coordinators | difference(ansible_play_hosts) | length == 0
        fail_msg: An earlier coordinator that goes on running could give ids out again. Run import.yml on all of them, with no --limit.
        quiet: true

    - ansible.builtin.import_tasks: tasks/find-earlier.yml

    - when: has_earlier_program | bool
      ansible.builtin.import_tasks: tasks/copy-package.yml

- name: Stop the coordinators, and take the last backup
  hosts: coordinators
  become: true
  gather_facts: false
  any_errors_fatal: true
  vars:
    # Once any has the new program, an earlier run has taken the backup, and the earlier ledger has not run since.
    is_backup_due: "{{ groups.coordinators | map('extract', hostvars, 'has_earlier_program') | map('bool') is all }}"
    backup: /var/lib/tutti-ledger/earlier.backup
  tasks:
    - when: is_backup_due | bool
      block:
        - name: Start the earlier members, if they are stopped
          ansible.builtin.systemd_service:
            name: tutti-ledger
            state: started

        - ansible.builtin.import_tasks: tasks/wait-for-ledger.yml
          run_once: true

    # Disabled too, so that a machine that boots meanwhile starts no earlier coordinator.
    - name: Stop the earlier coordinators
      when: has_earlier_program | bool
      ansible.builtin.systemd_service:
        name: tutti-coordinator
        state: stopped
        enabled: false

    - name: Take the backup
      when: is_backup_due | bool and inventory_hostname == groups.coordinators[0]
      ansible.builtin.command: >-
        systemd-run --wait --pipe --quiet --collect --uid=tutti --property=EnvironmentFile=-/etc/tutti/coordinator.env
        sh -c 'rm -f {{ backup }} && tutti ledger backup --config /etc/tutti/tutti.toml --out {{ backup }}'

- name: Stop the rest
  hosts: coordinators:workers
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Stop the earlier members and workers
      when: has_earlier_program | bool
      ansible.builtin.systemd_service:
        name: "{{ item }}"
        state: stopped
        enabled: false
      loop: [tutti-ledger, tutti-worker]

- ansible.builtin.import_playbook: site.yml
  vars:
    earlier_backup: /var/lib/tutti-ledger/earlier.backup
