# Installs Tutti, and starts whatever is not running. It restarts nothing: restart.yml does. See docs/operating/ansible.md.

- name: Check the inventory and the machines
  hosts: coordinators:workers
  become: true
  gather_facts: false
  tasks:
    - ansible.builtin.import_tasks: tasks/check-inventory.yml

    - when: earlier_backup is not defined
      ansible.builtin.import_tasks: tasks/refuse-earlier.yml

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

    # apt goes by the version alone, which two builds may share. A machine may be set to leave /usr/share out.
    - name: Compare the installed files with the package's
      ansible.builtin.shell: >-
        dpkg-deb --fsys-tarfile /var/cache/tutti.deb
        | tar --extract --exclude=./etc --exclude=./usr/share --to-command='cmp --silent - "/$TAR_FILENAME"'
      changed_when: false
      failed_when: false
      check_mode: false
      register: comparison

    - name: Install the package over another build of its version
      when: comparison.rc != 0
      ansible.builtin.command: >-
        apt-get install --reinstall --yes --allow-downgrades -o DPkg::Lock::Timeout=60 /var/cache/tutti.deb
      environment: { DEBIAN_FRONTEND: noninteractive }
      changed_when: true

    - name: Make the folder for credentials
      ansible.builtin.file:
        path: /etc/tutti/credentials
        state: directory
        mode: "755"

    # Not all of worker/: if Ansible runs on a worker, that worker's own key may be in it. Nor the ledger's authority's key.
    - name: Copy only the credentials that this machine needs
      vars:
        some_files: { worker: [worker/ca.pem], ledger: [ledger/ca.pem, ledger/cert.pem, ledger/key.pem] }
      ansible.builtin.copy:
        src: "{{ tutti_credentials }}/{{ item }}"
        dest: "{{ ('/etc/tutti/credentials/' ~ item) | dirname }}/"
        owner: tutti
        mode: "600"
        directory_mode: "700"
      diff: false
      loop: "{{ credential_parts | reject('in', some_files) | list + credential_parts | select('in', some_files) | map('extract', some_files) | flatten }}"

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
      loop: "{{ (coordinator_parts + worker_parts) | reject('in', credential_parts) | list + ['ledger/ca.key'] }}"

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

    - name: Write the environment of each role that this machine has
      when: inventory_hostname in groups[item ~ 's']
      vars:
        variables: "{{ lookup('ansible.builtin.vars', 'tutti_' ~ item ~ '_environment', default={}) }}"
      ansible.builtin.template:
        src: environment.j2
        dest: /etc/tutti/{{ item }}.env
        mode: "600"
      diff: false
      loop: [coordinator, worker]

    - name: Delete that of a role that it no longer has
      when: inventory_hostname not in groups[item ~ 's']
      ansible.builtin.file:
        path: /etc/tutti/{{ item }}.env
        state: absent
      loop: [coordinator, worker]

    - name: Write the settings
      ansible.builtin.template:
        src: tutti.toml.j2
        dest: /etc/tutti/tutti.toml
        mode: "644"
        # The program refuses a file that names a flag it lacks.
        validate: tutti --config %s --version

- name: Start the coordinators, and what runs beside them
  hosts: coordinators
  become: true
  gather_facts: false
  tasks:
    - name: Make room for a large fleet among the kernel's neighbours
      ansible.builtin.copy:
        src: ../sysctl.conf
        dest: /etc/sysctl.d/30-tutti.conf
        mode: "644"
      register: neighbours

    - name: Apply that
      when: neighbours is changed
      ansible.builtin.command: /lib/systemd/systemd-sysctl --prefix=/net/ipv4/neigh/default --prefix=/net/ipv6/neigh/default

    - name: Make the folders for the services' overrides
      ansible.builtin.file:
        path: /etc/systemd/system/{{ item }}.service.d
        state: directory
        mode: "755"
      loop: [tutti-coordinator, tutti-backup]

    - name: Let each write to its place, if that is a folder
      vars:
        place: "{{ item.value }}"
      ansible.builtin.template:
        src: archive.conf.j2
        dest: /etc/systemd/system/{{ item.key }}.service.d/archive.conf
        mode: "644"
      loop:
        - { key: tutti-coordinator, value: "{{ tutti_archive }}" }
        - { key: tutti-backup, value: "{{ tutti_backup | default('') }}" }
      register: override

    - name: Start the services
      ansible.builtin.systemd_service:
        name: "{{ item }}"
        enabled: true
        state: started
        daemon_reload: "{{ override is changed }}"
      loop: >-
        {{ (['tutti-ledger'] if tutti_archive == 'members' else []) + ['tutti-coordinator']
           + (['tutti-backup'] if inventory_hostname == groups.coordinators[0] and tutti_backup is defined else []) }}

    # Only when asked: empty disks may mean a new cluster or a lost ledger, and only the operator knows which. So
    # tutti_new_cluster is off. It saves a command by hand: turn it on for a cluster's first run. There is no gain to
    # measure: journal/deployment.md, "Who creates the ledger". import.yml sets earlier_backup.
    - name: Create or import the ledger
      when: (earlier_backup is defined or tutti_new_cluster | default(false) | bool) and inventory_hostname == groups.coordinators[0]
      any_errors_fatal: true
      vars:
        sources: "{{ [earlier_backup | default(''), tutti_earlier_archive | default('')] | select if earlier_backup is defined else [] }}"
      # As the coordinator's user and with its environment, since this writes to the archive. In the data folder, the
      # command looks for signs of an earlier ledger.
      ansible.builtin.command: >-
        systemd-run --wait --pipe --quiet --collect --uid=tutti --property=EnvironmentFile=-/etc/tutti/coordinator.env
        tutti ledger init --config /etc/tutti/tutti.toml --data-dir /var/lib/tutti-coordinator
        {{ sources | map('quote') | map('regex_replace', '^', '--from=') | join(' ') }}
      register: init
      until: init is succeeded
      retries: 10
      delay: 2

    # If the new ledger were lost, a second import would give its ids out again.
    - name: Put the earlier backup out of a later run's way
      when: earlier_backup is defined and inventory_hostname == groups.coordinators[0]
      ansible.builtin.command:
        argv: [mv, "{{ earlier_backup }}", "{{ earlier_backup }}.imported"]
        removes: "{{ earlier_backup }}"

- name: Start the workers
  hosts: workers
  become: true
  gather_facts: false
  tasks:
    - name: Make the folder for the worker's overrides
      ansible.builtin.file:
        path: /etc/systemd/system/tutti-worker.service.d
        state: directory
        mode: "755"

    - name: Give the worker its time to hand its tasks over
      ansible.builtin.template:
        src: drain.conf.j2
        dest: /etc/systemd/system/tutti-worker.service.d/drain.conf
        mode: "644"
      register: override

    - name: Start the service
      ansible.builtin.systemd_service:
        name: tutti-worker
        enabled: true
        state: started
        daemon_reload: "{{ override is changed }}"

- name: Wait for the cluster
  hosts: coordinators[0]
  become: true
  gather_facts: false
  tasks:
    - ansible.builtin.import_tasks: tasks/wait-for-ledger.yml
    - ansible.builtin.import_tasks: tasks/wait-for-workers.yml
    - ansible.builtin.import_tasks: tasks/add-queues.yml

    - name: Wait for the workers' keys, if there was no queue before
      when: listed.stdout | from_json | length == 0
      ansible.builtin.import_tasks: tasks/wait-for-workers.yml
