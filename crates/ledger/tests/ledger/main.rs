//! Scripted faults against the real log, over stores in memory and on a virtual clock.

mod aged;
mod backups;
mod bodies;
mod damage;
mod disguises;
mod elections;
mod evidence;
mod forgetting;
mod formats;
mod link;
mod losers;
mod mirrors;
mod open_bugs;
mod outages;
mod packs;
mod pauses;
mod recoveries;
mod repeats;
mod restores;
mod rig;
mod strangers;
mod syncs;
mod uploads;
