- name: Check the inventory
  run_once: true
  any_errors_fatal: true
  vars:
    settings: >-
      {{ [tutti_coordinator_settings | default({}), tutti_ledger_settings | default({})]
         + (tutti_queues | default({})).values() | select | list }}
    removed: "{{ settings | map('list') | flatten | intersect(['no-archive', 'serve-without-archive', 'keep-outcomes', 'etcd', 'memory-mib']) }}"
    archive: "{{ tutti_archive | default('') | string }}"
    backup: "{{ tutti_backup | default('/') | string }}"
    count: "{{ groups.coordinators | length }}"
  ansible.builtin.assert:
    that: item.holds | bool
    fail_msg: "{{ item.advice }}"
    quiet: true
  loop_control: { label: "{{ item.about }}" }
  loop:
    - about: coordinators
      holds: "{{ count | int in [1, 3, 5] }}"
      advice: The group `coordinators` must have one, three or five hosts. Most must run, so two could spare none; add a third.
    - about: tutti_archive
      holds: "{{ archive is match('/|s3://|members$') }}"
      advice: >-
        Set `tutti_archive` to s3://BUCKET/PREFIX or to a shared folder's path. Every ledger has an archive: if you have
        neither, set it to `members`, and the coordinators' machines keep it.
    - about: members
      holds: "{{ archive != 'members' or count | int > 1 }}"
      advice: Members need three or five coordinators. For a lone one, set `tutti_archive` to a bucket, or a folder on another disk.
    - about: tutti_backup
      holds: "{{ backup is match('/|s3://') and backup != archive }}"
      advice: Set `tutti_backup` to s3://BUCKET/PREFIX or to a folder's path, apart from the archive. Or take it out.
    - about: tutti_restore
      holds: "{{ not tutti_restore | default(false) | bool }}"
      advice: >-
        `tutti_restore` is gone. Run site.yml without it: coordinators with empty disks fill them from the archive.
        If the archive is lost too, see "When disks are lost" in docs/operating/ledger.md.
    - about: settings
      holds: "{{ removed | length == 0 }}"
      advice: >-
        These settings are gone: {{ removed | sort | join(', ') }}. Take them out. The ledger keeps every outcome, and saves nothing
        while its archive is down. To outlast a bucket's outages, set `tutti_archive` to `members`, and make the bucket `tutti_backup`.

- name: Read the options of the archive's mount
  when: inventory_hostname in groups.coordinators and tutti_archive.startswith('/')
  ansible.builtin.command:
    argv: [findmnt, --noheadings, --types, "nfs,nfs4", --output, OPTIONS, --target, "{{ tutti_archive }}"]
  changed_when: false
  failed_when: false # It fails if the folder is not on NFS.
  check_mode: false
  register: nfs

- name: Check that an archive on NFS shows each coordinator what the others have written
  when: nfs.stdout | default('') != ''
  any_errors_fatal: true
  ansible.builtin.assert:
    that: nfs.stdout is search('lookupcache=(pos|none)') and 'nocto' not in nfs.stdout
    fail_msg: Mount {{ tutti_archive }} with `lookupcache=positive`, and without `nocto`. Otherwise a new file can seem absent for a minute.
    quiet: true
