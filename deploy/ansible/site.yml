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

    - name: Check that there is an archive
      run_once: true
      ansible.builtin.assert:
        that: tutti_archive is defined and (tutti_archive is false or tutti_archive is match('/|s3://'))
        fail_msg: Set `tutti_archive` to s3://BUCKET/PREFIX or to a shared folder's path, or to false to go without an archive.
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

    - name: Make room for a large fleet among the kernel's neighbours
      ansible.builtin.copy:
        src: ../sysctl.conf
        dest: /etc/sysctl.d/30-tutti.conf
        mode: "644"
      register: neighbours

    - name: Apply that
      when: neighbours is changed
      ansible.builtin.command: /lib/systemd/systemd-sysctl --prefix=/net/ipv4/neigh/default --prefix=/net/ipv6/neigh/default

    - name: Make the folder for the coordinator's overrides
      ansible.builtin.file:
        path: /etc/systemd/system/tutti-coordinator.service.d
        state: directory
        mode: "755"

    - name: Let the coordinator write to an archive that is a folder
      ansible.builtin.template:
        src: archive.conf.j2
        dest: /etc/systemd/system/tutti-coordinator.service.d/archive.conf
        mode: "644"
      register: override

    - name: Start the services
      ansible.builtin.systemd_service:
        name: "{{ item }}"
        enabled: true
        state: started
        daemon_reload: "{{ override is changed }}"
      loop: [tutti-ledger, tutti-coordinator]

    # Only when asked: three empty disks may mean a new cluster or a lost ledger, and only the operator knows which.
    # So tutti_new_cluster and tutti_restore are off. Each saves a command by hand: turn the first on for a cluster's first
    # run, and the second after losing the ledger. There is no gain to measure: journal/deployment.md, "Who creates the ledger".
    - name: Create or restore the ledger
      when: is_restore | bool or tutti_new_cluster | default(false) | bool
      vars:
        is_restore: "{{ tutti_restore | default(false) }}"
      run_once: true
      # As the coordinator's user and with its environment, since this writes to the archive.
      ansible.builtin.command: >-
        systemd-run --wait --pipe --quiet --collect --uid=tutti --property=EnvironmentFile=/etc/tutti/coordinator.env
        tutti ledger {{ 'restore' if is_restore | bool else 'init' }} --config /etc/tutti/tutti.toml
      register: init
      until: init is succeeded
      retries: 10
      delay: 2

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
