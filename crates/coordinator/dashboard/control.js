// The coordinators, the ledger's copies and the sets of keys. The cluster hides the loss of a coordinator or a
// copy, so nothing else on the page would show it.

import { $, element, update } from "./page.js";
import { count, duration } from "./words.js";

export function showControl({ status, keys }) {
  showCoordinators(status);
  showLedger(status);
  showKeys(keys);
}

function showCoordinators({ leader, epoch, coordinators }) {
  $("epoch").textContent = `Epoch ${count(epoch)}`;
  update($("coordinators"), coordinators.map(({ name, url, release, up, silent_ms, workers_linked }) => {
    const role = name === leader ? "leader" : "standby";
    const state = up ? `${role} · ${count(workers_linked, "worker")} linked` : `not heard from for ${wholeSeconds(silent_ms)}`;
    return row(up ? "good" : "bad", link(name, url), state, release);
  }));
}

function showLedger({ copies, ledger: members, last_accepted }) {
  const working = (all, what) => `${all.filter(({ works }) => works).length} of ${all.length} ${what} work`;
  const counts = [working(copies, "copies"), ...(members.length ? [working(members, "members")] : [])];
  $("ledger-title").textContent = [...counts, `last id ${last_accepted}`].join(" · ");
  const describe = ({ name, address, works, detail, silent_ms }) =>
    row(works ? "good" : "bad", name ?? address, detail, silent_ms >= 2000 ? `silent for ${wholeSeconds(silent_ms)}` : "");
  update($("ledger"), [...copies, ...members].map(describe));
}

function showKeys({ sets, fetching }) {
  const roleOf = ({ name, role, first_batch_id }) => {
    if (role === "current") return first_batch_id > 1 ? `current, since batch ${first_batch_id}` : "current";
    if (role === "previous") return "previous: takes batches that do not fit the current";
    if (fetching?.name !== name) return role;
    const { ready, workers_ready, workers_wanted, problems } = fetching;
    const progress = ready ? "ready to switch" : `${count(workers_ready)} of ${count(workers_wanted, "worker")} ready`;
    return [`${role}: ${progress}`, ...problems].join("; ");
  };
  const inService = sets.filter(({ role }) => role !== "removed");
  update($("key-sets"), inService.map((set) => row(set.role === "current" ? "good" : "dim", set.name, roleOf(set), `${set.key.slice(0, 10)}…`)));
}

function row(tone, name, state, note) {
  const cells = [element("td", "", element("i", `dot ${tone}`), name), element("td", tone === "bad" ? tone : "", state)];
  return element("tr", "", ...cells, element("td", "number", note));
}

function link(name, url) {
  return /^https?:\/\//.test(url) ? Object.assign(element("a", "", name), { href: url }) : name;
}

const wholeSeconds = (ms) => duration(Math.round(ms / 1000) * 1000);
