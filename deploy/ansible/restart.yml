# Restarts a running cluster: the coordinators one by one, then the workers a rack at a time. It stops nothing while
# something else is down, and ends at the first failure. See docs/operating/ansible.md.

- name: Restart the coordinators and what runs beside them
  hosts: coordinators
  become: true
  gather_facts: false
  serial: 1
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_tasks: tasks/wait-for-ledger.yml
    - ansible.builtin.import_tasks: tasks/wait-for-workers.yml

    - name: Check that the other coordinators can take over
      ansible.builtin.uri:
        url: https://{{ item }}:7700/readyz
        ca_path: /etc/tutti/credentials/api-ca.pem
        use_proxy: false
      loop: "{{ groups.coordinators | difference([inventory_hostname]) }}"

    - name: Restart the archive's member
      when: tutti_archive == 'members'
      ansible.builtin.systemd_service:
        name: tutti-ledger
        state: restarted

    - ansible.builtin.import_tasks: tasks/wait-for-ledger.yml

    - name: Restart the coordinator
      ansible.builtin.systemd_service:
        name: tutti-coordinator
        state: restarted

    - name: Wait until it can use the ledger
      ansible.builtin.uri:
        url: https://{{ inventory_hostname }}:7700/readyz
        ca_path: /etc/tutti/credentials/api-ca.pem
        use_proxy: false
      register: readiness
      until: readiness is succeeded
      retries: "{{ (tutti_wait_seconds | default(600) | int) // 2 }}"
      delay: 2

    - name: Restart the backup
      when: tutti_backup is defined and inventory_hostname == groups.coordinators[0]
      ansible.builtin.systemd_service:
        name: tutti-backup
        state: restarted

    - ansible.builtin.import_tasks: tasks/wait-for-ledger.yml
    - ansible.builtin.import_tasks: tasks/wait-for-workers.yml

- name: Restart the workers
  hosts: workers
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - name: Find each worker's rack
      ansible.builtin.set_fact:
        own_rack: "{{ tutti_rack | default(inventory_hostname) | string }}"

    - ansible.builtin.import_tasks: tasks/wait-for-workers.yml

    - name: Gather them
      run_once: true
      ansible.builtin.set_fact:
        racks: "{{ dict(ansible_play_hosts | zip(ansible_play_hosts | map('extract', hostvars, 'own_rack'))) }}"

    - name: Restart each rack
      ansible.builtin.include_tasks: tasks/restart-rack.yml
      loop: "{{ racks.values() | unique | sort }}"
      loop_control: { loop_var: rack }
