//! Every call of a process to a store or a mirror passes through here, and meets whatever fate the rules give it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use tutti_records::LedgerId;
use tutti_store::{Endpoint, Fault, Memory, Store};

use crate::dice::Dice;
use crate::stored::{LOG, Written};

/// An object with these bytes gives [`Fault::Damaged`].
pub const UNREADABLE: Bytes = Bytes::from_static(b"unreadable");
/// So many calls in one instant show a loop that never waits.
const CALLS_AT_ONCE_MAX: u64 = 100_000;

/// Opens once, and then stays open.
#[derive(Clone, Default)]
pub struct Gate(Arc<(AtomicBool, Notify)>);

impl Gate {
    pub fn open(&self) {
        self.0.0.store(true, Relaxed);
        self.0.1.notify_waiters();
    }

    pub fn is_open(&self) -> bool {
        self.0.0.load(Relaxed)
    }

    pub async fn opened(&self) {
        if !self.is_open() {
            self.0.1.notified().await;
        }
    }
}

/// One run of a coordinator or of a command.
pub struct Process {
    pub id: usize,
    /// A coordinator's number.
    pub number: Option<u8>,
    pub death: Gate,
    /// While any of these is shut, no call of the process lands or returns, and it answers none.
    pauses: Mutex<Vec<Gate>>,
}

impl Process {
    pub fn pause_until(&self, gate: &Gate) {
        self.pauses.lock().push(gate.clone());
    }

    pub fn is_paused(&self) -> bool {
        self.pauses.lock().iter().any(|gate| !gate.is_open())
    }

    /// Never returns in a process that has died.
    async fn next_step(&self) {
        if self.running().await.is_err() {
            std::future::pending().await
        }
    }

    async fn running(&self) -> Result<(), Fault> {
        let shut = || self.pauses.lock().iter().find(|gate| !gate.is_open()).cloned();
        while let Some(gate) = shut() {
            gate.opened().await;
        }
        if self.death.is_open() { Err(down()) } else { Ok(()) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Archive,
    /// A backup, or a mark file.
    Apart,
    /// A coordinator's disk, from that coordinator or from a command.
    Disk(u8),
    /// A running coordinator's mirror, from another process.
    Mirror(u8),
}

/// In the order of the mirror's calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Append,
    Head,
    Beat,
    Create,
    Put,
    Get,
    List,
    Delete,
}

#[derive(Clone)]
pub struct Call {
    pub from: Arc<Process>,
    pub to: Place,
    pub verb: Verb,
    pub name: String,
    bytes: Bytes,
}

impl Call {
    pub fn is_write(&self) -> bool {
        matches!(self.verb, Verb::Append | Verb::Create | Verb::Put | Verb::Delete)
    }

    /// Whether this is step 1 of an append, or a copy of an entry into the archive.
    pub fn fills_slot(&self) -> bool {
        self.to == Place::Archive && matches!(self.verb, Verb::Create | Verb::Put) && self.name.starts_with(LOG)
    }
}

impl std::fmt::Display for Call {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let name = self.name.replace("0000000000", "");
        write!(formatter, "p{} {:?} {:?} {name:.48}", self.from.id, self.to, self.verb)
    }
}

/// What becomes of a call. Whatever waits, waits for its rule's gate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Fails,
    Full,
    LosesAnswer,
    /// It waits, and then lands, even if its caller has given up.
    Stalls,
    StallsAnswer,
    /// It fails at once, and lands later.
    LandsLate,
    LandsTwice,

    /// The object that it reads or writes is damaged in the store.
    Damages,
    /// A `create` succeeds, whether or not its name is taken.
    AlsoWins,
    PausesBefore,
    PausesAfter,
    CrashesBefore,
    CrashesAfter,
}

type Answering = (Arc<Process>, Arc<dyn Endpoint>);
type Rule = Box<dyn FnMut(&Call) -> Option<Fate> + Send>;

#[derive(Clone)]
enum Answer {
    Created(bool),
    Object(Option<Bytes>),
    Names(Vec<String>),
    Done,
}

pub struct Network {
    pub dice: Dice,
    pub written: Mutex<Written>,
    /// The mirror that answers under each number.
    pub mirrors: Mutex<BTreeMap<u8, Answering>>,
    /// Each holds until its gate opens. The first that gives a fate counts.
    rules: Mutex<Vec<(Rule, Gate)>>,
    /// Each call that has left its caller behind holds a clone, and never lands once that is open.
    stragglers: Mutex<Gate>,
    latency_ms_max: u64,
    processes: Mutex<usize>,
    calls_at_once: Mutex<(Instant, u64)>,
    began: Instant,
    pub is_traced: bool,
}

impl Network {
    pub fn new(dice: Dice, latency_ms_max: u64) -> Arc<Network> {
        let (written, mirrors, rules, stragglers, processes) = Default::default();
        let (began, is_traced) = (Instant::now(), std::env::var_os("TRACE").is_some());
        let calls_at_once = Mutex::new((began, 0));
        Arc::new(Network {
            dice,
            written,
            mirrors,
            rules,
            stragglers,
            latency_ms_max,
            processes,
            calls_at_once,
            began,
            is_traced,
        })
    }

    pub fn now_ms(&self) -> u64 {
        self.began.elapsed().as_millis() as u64
    }

    pub fn trace(&self, line: std::fmt::Arguments) {
        if self.is_traced {
            println!("{:>6} {line}", self.now_ms());
        }
    }

    pub fn process(&self, number: Option<u8>) -> Arc<Process> {
        let mut count = self.processes.lock();
        *count += 1;
        Arc::new(Process { id: *count, number, death: Gate::default(), pauses: Mutex::default() })
    }

    /// Adds a rule, which holds until the gate that it returns is opened.
    pub fn rule(&self, rule: impl FnMut(&Call) -> Option<Fate> + Send + 'static) -> Gate {
        let gate = Gate::default();
        self.rules.lock().push((Box::new(rule), gate.clone()));
        gate
    }

    /// Ends every rule, and with that every pause and every stall.
    pub fn heal(&self) {
        std::mem::take(&mut *self.rules.lock()).into_iter().for_each(|(_, gate)| gate.open());
    }

    pub fn is_calm(&self) -> bool {
        self.rules.lock().iter().all(|(_, gate)| gate.is_open())
    }

    pub fn has_stragglers(&self) -> bool {
        Arc::strong_count(&self.stragglers.lock().0) > 1
    }

    pub fn discard_stragglers(&self) {
        std::mem::take(&mut *self.stragglers.lock()).open();
    }

    pub fn store(self: &Arc<Self>, from: &Arc<Process>, to: Place, memory: &Arc<Memory>) -> Arc<dyn Store> {
        Arc::new(Link { network: self.clone(), from: from.clone(), to, memory: Some(memory.clone()) })
    }

    pub fn endpoint(self: &Arc<Self>, from: &Arc<Process>, number: u8) -> Arc<dyn Endpoint> {
        Arc::new(Link { network: self.clone(), from: from.clone(), to: Place::Mirror(number), memory: None })
    }

    fn fate(&self, call: &Call) -> (Option<Fate>, Gate) {
        let (now, mut at_once) = (Instant::now(), self.calls_at_once.lock());
        *at_once = (now, if at_once.0 == now { at_once.1 + 1 } else { 0 });
        assert!(at_once.1 < CALLS_AT_ONCE_MAX, "BUSY LOOP around {call}");
        let mut rules = self.rules.lock();
        rules.retain(|(_, gate)| !gate.is_open());
        let fated = rules.iter_mut().find_map(|(rule, gate)| Some((Some(rule(call)?), gate.clone())));
        fated.unwrap_or_default()
    }

    /// One way of a call. Heartbeats are most of the calls, and are cheaper without it.
    async fn travel(&self, call: &Call) {
        let chance = match (call.to, call.verb) {
            (_, Verb::Beat) => 5,
            (Place::Disk(_), _) => 15,
            _ => 50,
        };
        if self.latency_ms_max > 0 && self.dice.percent(chance) {
            let slowness = if self.dice.percent(2) { 10 } else { 1 };
            sleep(self.dice.millis(1..=slowness * self.latency_ms_max)).await;
        }
    }
}

#[derive(Clone)]
struct Link {
    network: Arc<Network>,
    from: Arc<Process>,
    to: Place,
    memory: Option<Arc<Memory>>,
}

impl Link {
    async fn send(&self, verb: Verb, name: &str, bytes: Bytes) -> Result<Answer, Fault> {
        let (network, from) = (&self.network, &self.from);
        let call = Call { from: from.clone(), to: self.to, verb, name: name.into(), bytes };
        from.next_step().await;
        let (fate, gate) = network.fate(&call);
        if let Some(fate) = fate.filter(|_| verb != Verb::Beat) {
            network.trace(format_args!("  {call}: {fate:?}"));
        }
        match fate {
            Some(Fate::PausesBefore) => from.pause_until(&gate),
            Some(Fate::CrashesBefore) => from.death.open(),
            Some(Fate::LandsLate | Fate::LandsTwice) => drop(self.land_later(&call, &gate)),
            _ => {}
        }
        network.travel(&call).await;
        from.next_step().await;
        let answer = match fate {
            Some(Fate::Fails | Fate::LandsLate) => Err(down()),
            Some(Fate::Full) => Err(Fault::Full),
            Some(Fate::Stalls) => self.land_later(&call, &gate).await.unwrap_or_else(|_| Err(down())),
            Some(Fate::AlsoWins) => {
                self.land(&Call { verb: Verb::Put, ..call.clone() }).await.map(|_| Answer::Created(true))
            }
            Some(Fate::Damages) => {
                self.damage(name).await;
                let answer = self.land(&call).await;
                self.damage(name).await;
                answer
            }
            _ => self.land(&call).await,
        };
        match fate {
            Some(Fate::PausesAfter) => from.pause_until(&gate),
            Some(Fate::CrashesAfter) => from.death.open(),
            Some(Fate::StallsAnswer) => gate.opened().await,
            _ => {}
        }
        network.travel(&call).await;
        from.next_step().await;
        if fate == Some(Fate::LosesAnswer) { Err(down()) } else { answer }
    }

    fn land_later(&self, call: &Call, gate: &Gate) -> tokio::task::JoinHandle<Result<Answer, Fault>> {
        let (link, call, gate) = (self.clone(), call.clone(), gate.clone());
        let discarded = self.network.stragglers.lock().clone();
        tokio::spawn(async move {
            gate.opened().await;
            link.network.travel(&call).await;
            // A disk's writes end with their process.
            if discarded.is_open() || matches!(call.to, Place::Disk(_)) && call.from.death.is_open() {
                return Err(down());
            }
            link.land(&call).await
        })
    }

    async fn land(&self, call: &Call) -> Result<Answer, Fault> {
        let (name, bytes) = (&*call.name, call.bytes.clone());
        let answer = match (&self.memory, call.verb) {
            (None, _) => self.ask_mirror(bytes).await.map(|answer| Answer::Object(Some(answer))),
            (Some(memory), Verb::Create | Verb::Put) => {
                self.network.written.lock().note(name, &bytes);
                if call.verb == Verb::Put {
                    memory.put(name, bytes).await.map(|()| Answer::Done)
                } else {
                    memory.create(name, bytes).await.map(Answer::Created)
                }
            }
            (Some(memory), Verb::Get) => match memory.get(name).await? {
                Some(object) if object == UNREADABLE => Err(Fault::Damaged),
                object => Ok(Answer::Object(object)),
            },
            (Some(memory), Verb::List) => memory.list(name).await.map(Answer::Names),
            (Some(memory), _) => memory.delete(name).await.map(|()| Answer::Done),
        };
        if self.network.is_traced && call.verb != Verb::Beat {
            let result = match &answer {
                Ok(Answer::Created(false)) => "taken",
                Ok(Answer::Object(None)) => "absent",
                Ok(_) => "ok",
                Err(_) => "failed",
            };
            self.network.trace(format_args!("    {call}: {result}"));
        }
        answer
    }

    async fn damage(&self, name: &str) {
        if let Some(memory) = &self.memory
            && let Ok(Some(object)) = memory.get(name).await
        {
            memory.put(name, object.slice(..object.len() / 2)).await.expect("memory never fails");
        }
    }

    async fn ask_mirror(&self, request: Bytes) -> Result<Bytes, Fault> {
        let Place::Mirror(number) = self.to else { unreachable!("every other place is a store") };
        let (process, mirror) = self.network.mirrors.lock().get(&number).cloned().ok_or_else(down)?;
        process.running().await?;
        tokio::select! {
            biased;
            () = process.death.opened() => Err(down()),
            answer = mirror.call(request) => process.running().await.and(answer),
        }
    }
}

fn down() -> Fault {
    Fault::Down("the simulation has failed this call".into())
}

#[async_trait]
impl Store for Link {
    async fn create(&self, name: &str, bytes: Bytes) -> Result<bool, Fault> {
        Ok(matches!(self.send(Verb::Create, name, bytes).await?, Answer::Created(true)))
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Fault> {
        self.send(Verb::Put, name, bytes).await.map(drop)
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>, Fault> {
        let Answer::Object(object) = self.send(Verb::Get, name, Bytes::new()).await? else { unreachable!() };
        Ok(object)
    }

    async fn list(&self, prefix: &str) -> Result<Vec<String>, Fault> {
        let Answer::Names(names) = self.send(Verb::List, prefix, Bytes::new()).await? else { unreachable!() };
        Ok(names)
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.send(Verb::Delete, name, Bytes::new()).await.map(drop)
    }
}

#[async_trait]
impl Endpoint for Link {
    async fn call(&self, request: Bytes) -> Result<Bytes, Fault> {
        use Verb::*;
        let ((_to, _ledger, verb), rest) =
            postcard::take_from_bytes::<(u8, Option<LedgerId>, usize)>(&request).expect("a call names its mirror");
        let (verb, name) = match verb {
            0..=2 => ([Append, Head, Beat][verb], ""),
            3..=7 => ([Create, Put, Get, List, Delete][verb - 3], postcard::from_bytes(rest).expect("a name")),
            // Staging and committing a body's parts fail as creating them does.
            11 | 12 => (Create, postcard::from_bytes(rest).expect("a name")),
            // Only packs are listed by the page, or looked for by their names.
            9 | 10 => (List, "chain/packs/"),
            _ => panic!("the call {verb} is unknown"),
        };
        let Answer::Object(Some(answer)) = self.send(verb, name, request.clone()).await? else { unreachable!() };
        Ok(answer)
    }
}

/// Opens the gate after this time.
pub fn open_after(gate: Gate, time: Duration) {
    tokio::spawn(async move {
        sleep(time).await;
        gate.open();
    });
}
