# Installs Tutti, and starts whatever is not running. It restarts nothing: restart.yml does. See docs/ansible.md.

- name: Install Tutti
  hosts: coordinators:workers
  become: true
  gather_facts: false
  vars:
    coordinator_parts: [coordinator, ledger, token, api-ca.pem]
    worker_parts: [worker]
    credential_parts: >-
      {{ (coordinator_parts if inventory_hostname in groups.coordinators else [])
         + (worker_parts if inventory_hostname in groups.workers else []) }}
  tasks:
    - name: Check the inventory
      run_once: true
      ansible.builtin.assert:
        that: groups.coordinators | length in [3, 5]
        fail_msg: The group `coordinators` must have three or five hosts.
        quiet: true

    - name: Find each worker's name
      ansible.builtin.set_fact:
        worker_name: "{{ tutti_worker_name | default(inventory_hostname) }}"

    # Without the authority's key, every worker's certificate must be in the folder already.
    - name: Make a certificate for each worker that has none
      when: workers | length > 0 and (tutti_credentials ~ '/authority/nodes.key') is exists
      run_once: true
      delegate_to: localhost
      become: false
      vars:
        workers: "{{ ansible_play_hosts | intersect(groups.workers) }}"
        command: ["{{ tutti_program | default('tutti') }}", credentials, add-worker, --credentials, "{{ tutti_credentials }}"]
      ansible.builtin.command:
        argv: "{{ command + workers | map('extract', hostvars, 'worker_name') | list }}"
      register: issued
      changed_when: not issued.stdout.startswith('Made 0 ')

    - ansible.builtin.import_tasks: tasks/copy-package.yml

    - name: Install the package
      ansible.builtin.apt:
        deb: /var/cache/tutti.deb
        allow_downgrade: true

    - name: Make the folder for credentials
      ansible.builtin.file:
        path: /etc/tutti/credentials
        state: directory
        mode: "755"

    # Not all of worker/: if Ansible runs on a worker, that worker's own key may be in it.
    - name: Copy only the credentials that this machine needs
      ansible.builtin.copy:
        src: "{{ tutti_credentials }}/{{ item }}"
        dest: "{{ ('/etc/tutti/credentials/' ~ item) | dirname }}/"
        owner: tutti
        mode: "600"
        directory_mode: "700"
      diff: false
      loop: "{{ credential_parts | map('regex_replace', '^worker$', 'worker/ca.pem') | list }}"

    # Ansible may run on this machine. No playbook copies these parts, so they show that the folder may be the only one.
    - name: See whether the operator's own credentials are there
      ansible.builtin.stat:
        path: /etc/tutti/credentials/{{ item }}
      loop: [authority, workers]
      register: operators_parts

    - name: Delete the credentials of a role that this machine no longer has
      when: operators_parts.results | selectattr('stat.exists') | list | length == 0
      ansible.builtin.file:
        path: /etc/tutti/credentials/{{ item }}
        state: absent
      loop: "{{ (coordinator_parts + worker_parts) | reject('in', credential_parts) | list }}"

    - name: Give each worker its own certificate
      when: inventory_hostname in groups.workers and certificate is exists
      vars:
        certificate: "{{ tutti_credentials }}/workers/{{ worker_name }}.pem"
      ansible.builtin.copy:
        src: "{{ certificate }}"
        dest: /etc/tutti/credentials/worker/own.pem
        owner: tutti
        mode: "600"
      diff: false

    - name: Write the settings
      ansible.builtin.template:
        src: tutti.toml.j2
        dest: /etc/tutti/tutti.toml
        mode: "644"
        # The program refuses a file that names a flag it lacks.
        validate: tutti --config %s --version

- name: Start the ledger and the coordinators
  hosts: coordinators
  become: true
  gather_facts: false
  tasks:
    - name: Mask Debian's etcd service, since only Tutti's guard may start etcd
      ansible.builtin.file:
        path: /etc/systemd/system/etcd.service
        src: /dev/null
        state: link

    - name: Install etcd
      ansible.builtin.apt:
        name: etcd-server
        install_recommends: false
        update_cache: true

    - name: Start the services
      ansible.builtin.systemd_service:
        name: "{{ item }}"
        enabled: true
        state: started
      loop: [tutti-ledger, tutti-coordinator]

    # Only when asked: three empty disks may also mean that a ledger was lost, and should be restored.
    # So tutti_new_cluster is off. It saves running `tutti ledger init` by hand: turn it on for a cluster's first run
    # alone. There is no gain to measure: journal/deployment.md, "Who creates the ledger".
    - name: Create the ledger
      when: tutti_new_cluster | default(false) | bool
      run_once: true
      ansible.builtin.command: tutti ledger init --config /etc/tutti/tutti.toml
      register: init
      until: init is succeeded
      retries: 10
      delay: 2

- name: Start the workers
  hosts: workers
  become: true
  gather_facts: false
  tasks:
    - name: Start the service
      ansible.builtin.systemd_service:
        name: tutti-worker
        enabled: true
        state: started

- name: Wait for the cluster
  hosts: coordinators[0]
  become: true
  gather_facts: false
  vars:
    may_have_no_queue: true
  tasks:
    - ansible.builtin.import_tasks: tasks/wait-for-ledger.yml
    - ansible.builtin.import_tasks: tasks/wait-for-workers.yml
    - ansible.builtin.import_tasks: tasks/add-queues.yml

    - name: Wait for the workers now, if there was no queue to ask about before
      when: listed.stdout | from_json | length == 0
      ansible.builtin.import_tasks: tasks/wait-for-workers.yml
