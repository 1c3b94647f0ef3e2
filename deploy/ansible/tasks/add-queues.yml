# It never removes a queue, and leaves a setting that the inventory does not name as it is.

- name: List the queues
  ansible.builtin.command: tutti queue list --json --config /etc/tutti/tutti.toml
  changed_when: false
  register: listed

- name: Add or change the queues that the inventory names
  vars:
    flags: "{{ item.value or {} }}"
    arguments: >-
      {% for flag, value in flags.items() if value is not false %}
      --{{ flag }}{% if value is not true %}={{ value | quote }}{% endif %}
      {% endfor %}
  ansible.builtin.command: tutti queue add {{ item.key | quote }} --update {{ arguments }} --config /etc/tutti/tutti.toml
  changed_when: false # The next task tells.
  loop: "{{ tutti_queues | default({}) | dict2items }}"

- name: See whether a queue has changed
  vars:
    before: "{{ listed.stdout | regex_findall(setting) }}"
    setting: '"(?:name|cadence_s|deadline_s|backlog_max)": .*'
  ansible.builtin.command: tutti queue list --json --config /etc/tutti/tutti.toml
  register: relisted
  changed_when: relisted.stdout | regex_findall(setting) != before
