- ansible.builtin.import_tasks: find-earlier.yml

- name: Look for a ledger on etcd, and for a mirror
  when: inventory_hostname in groups.coordinators
  ansible.builtin.stat:
    path: "{{ item }}"
    get_checksum: false
  loop: [/var/lib/tutti-ledger/etcd, /var/lib/tutti-coordinator/chain/label]
  register: ledgers

- name: Check that no earlier ledger waits to be imported
  any_errors_fatal: true
  vars:
    exists: "{{ ledgers.results | map(attribute='stat.exists', default=false) | list }}"
  ansible.builtin.assert:
    that: not has_earlier_program | bool and exists != [true, false]
    fail_msg: >-
      This machine has the program or the data of a ledger on etcd, so the upgrade takes a stop and an import. Nothing was
      changed. Run import.yml, as "Upgrade from a ledger on etcd" in docs/operating/ansible.md says. If that is done already, and only this
      mirror is lost, move /var/lib/tutti-ledger/etcd aside.
    quiet: true
