//! Nodes that lag, stall or limit their clients, and reorgs that pass finality.

use super::*;
use crate::fails_saying;

pub fn a_node_that_is_behind_or_on_an_orphan_only_delays_it() {
    let sandbox = Sandbox::new(100, 1);
    sandbox.world().height = 10;
    let Serving { mut process, api } = sandbox.serve("");
    {
        let mut world = sandbox.world();
        world.orphaned = Some(vec![world.requests[0], request(Kind::Deposit, 1, 100)]);
        world.requests.push(request(Kind::Deposit, 1, 1));
        world.finalized = 2;
    }
    eventually("the deposit is served", || api.get("status")["requests"] == 2);
    assert_eq!(api.balance(1), BALANCE + 1);

    // The node goes back to before both requests.
    let requests = {
        let mut world = sandbox.world();
        (world.height, world.finalized, world.orphaned) = (5, 0, None);
        std::mem::take(&mut world.requests)
    };
    (0..2).for_each(|_| sandbox.wait_for_a_look());
    assert_eq!((api.takes(&payment(1, 0, 1, 0)), process.0.try_wait().unwrap()), (1, None));
    drop(process);
    let (_process, says) = sandbox.start_logged("");
    says("the Ethereum node is behind");
    let api = Api { url: says("Listening on "), ..api };
    assert_eq!(api.takes(&payment(1, 0, 1, 1)), 2);
    {
        let mut world = sandbox.world();
        (world.height, world.finalized) = (10, 3);
        world.requests = [requests, vec![request(Kind::Deposit, 1, 1)]].concat();
    }
    eventually("the next deposit is served", || api.get("status")["requests"] == 3);
}

/// A folder of the first release does not say which requests were compared already.
pub fn a_start_goes_on_through_a_node_that_limits_it() {
    let sandbox = Sandbox::new(100, 40);
    drop(sandbox.serve(""));
    sandbox.world().refuses_every = Some(1);
    let reads = sandbox.world().request_reads;
    drop(sandbox.serve(""));
    assert_eq!(sandbox.world().request_reads, reads);

    sandbox.world().is_node_down = true;
    assert_eq!(sandbox.serve("").api.takes(&payment(2, 0, 1, 0)), 2);

    std::fs::remove_file(sandbox.path("chain.json")).unwrap();
    let (_process, says) = sandbox.start_logged("");
    says("HTTP status 502");
    sandbox.world().is_node_down = false;
    let api = Api { url: says("Listening on "), http: stand_ins::http() };
    assert_eq!(api.takes(&payment(1, 0, 1, 0)), 3);
    {
        let mut world = sandbox.world();
        world.requests.push(request(Kind::Deposit, 3, 1));
        (world.finalized, world.refuses_every) = (41, Some(7));
    }
    eventually("the deposit is served", || api.balance(3) == BALANCE + 1);
}

pub fn a_restart_does_not_wait_for_a_silent_node() {
    let sandbox = Sandbox::new(100, 1);
    drop(sandbox.serve(""));
    sandbox.world().is_node_silent = true;
    let (_process, says) = sandbox.start_logged("");
    says("slow to answer");
    Api { url: says("Listening on "), http: stand_ins::http() }.takes(&payment(1, 0, 1, 0));
}

/// Starts it, and waits until it has exited, listens, or has said `words`. Returns its log.
fn start_until(sandbox: &Sandbox, words: &str) -> (Running, String) {
    let (mut process, _) = sandbox.start_logged("");
    let log = || std::fs::read_to_string(sandbox.dir.path().join("log")).unwrap();
    eventually("its start has come to something", || {
        process.0.try_wait().unwrap().is_some() || [words, "Listening on"].iter().any(|it| log().contains(it))
    });
    (process, log())
}

/// The copy lacks block 2, which is settled.
pub fn an_old_copy_waits_for_its_node() {
    let sandbox = Sandbox::new(100, 2);
    drop(sandbox.serve(""));
    let serving = sandbox.serve("");
    eventually("block 1 is sent", || sandbox.world().batches.len() == 1);
    drop(serving);
    sandbox.settle(&[sandbox.blocks(), vec![vec![payment(1, 2, 5, 0)]]].concat());
    {
        let mut world = sandbox.world();
        world.batches.insert(2, (Default::default(), std::time::Instant::now()));
        world.is_node_down = true;
    }
    let (mut process, log) = start_until(&sandbox, "no operations are taken");
    assert!(log.contains("no operations are taken"), "{log}");
    sandbox.world().is_node_down = false;
    eventually("it exits", || process.0.try_wait().unwrap().is_some());
    let log = std::fs::read_to_string(sandbox.dir.path().join("log")).unwrap();
    assert!(log.contains("not an old copy") && !log.contains("Listening on"), "{log}");
}

pub fn a_start_after_an_alarm_waits_for_its_node() {
    let sandbox = Sandbox::new(100, 1);
    drop(sandbox.serve(""));
    let mut serving = sandbox.serve("");
    sandbox.world().is_frozen = true;
    eventually("it exits", || serving.process.0.try_wait().unwrap().is_some());
    sandbox.world().is_node_down = true;
    let (_process, log) = start_until(&sandbox, "no operations are taken");
    assert!(log.contains("no operations are taken") && !log.contains("Listening on"), "{log}");
}

/// A reorg drops the sign-up of account 2, and it is made again only after the rewind has been made good.
pub fn a_bar_ends_only_if_the_same_owner_signs_up_again() {
    for (strangers, status) in [(vec![], 200), (vec![2], 422)] {
        let (sandbox, dropped) = (Sandbox::new(100, 2), payment(1, 2, 500, 0));
        sandbox.serve("").api.takes(&dropped);
        let sign_up = sandbox.world().requests.pop().unwrap();
        sandbox.world().finalized = 1;
        rewind(&sandbox, 0);
        let serving = sandbox.serve("");
        eventually("the rewind is made good", || !sandbox.path("returned.json").try_exists().unwrap());
        drop(serving);
        {
            let mut world = sandbox.world();
            world.requests.push(sign_up);
            (world.finalized, world.strangers) = (2, strangers);
        }
        for _ in 0..2 {
            let Serving { process: _process, api } = sandbox.serve("");
            eventually("the sign-up is served", || api.get("status")["requests"] == 2);
            assert_eq!(api.post(&text(&dropped)).0, status);
        }
    }
}

pub fn a_rebuilt_folder_waits_for_a_node_that_lacks_a_batch_of_payments() {
    let sandbox = Sandbox::new(100, 1);
    let sign_up = sandbox.world().requests[0];
    sandbox.settle(&[vec![sign_up]]);
    let mut state = State::<RollupRules>::empty(0);
    state.apply(&[sign_up, payment(1, 0, 5, 0)]).unwrap();
    std::fs::create_dir(sandbox.path("")).unwrap();
    state.save(&sandbox.path("state"), &state.snapshot()).unwrap();
    let (_process, log) = start_until(&sandbox, "node is behind");
    assert!(!log.contains("batches that this folder lacks"), "known issue: it takes the node's lag for its own");
    assert!(log.contains("node is behind"), "{log}");
}

/// With no stranger, the reorg has changed only a request that is in no block.
pub fn a_stranger_whose_copied_sign_up_is_settled_is_paid_nothing_more() {
    for (stranger, status) in [(2, 422), (9, 200)] {
        let sandbox = Sandbox::new(100, 2);
        sandbox.serve("").api.takes(&payment(1, 2, 500, 0));
        drop(sandbox.serve(""));
        sandbox.world().strangers.push(stranger);
        sandbox.settle(&sandbox.blocks());
        let withdrawal = signed(Operation { kind: Kind::Withdrawal, fee: 1000, ..draft(2, 2, 5, 1) });
        for _ in 0..2 {
            let Serving { process: _process, api } = sandbox.serve("");
            api.takes(&payment(2, 1, 400, 0));
            assert_eq!([payment(1, 2, 7, 1), withdrawal].map(|it| api.post(&text(&it)).0), [status; 2]);
        }
    }
}

/// A stranger gets account 2, with another key, or with a copy of the whole sign-up.
pub fn an_index_that_has_changed_hands_is_never_paid() {
    for key in [request(Kind::SignUp, 9, 0).key, request(Kind::SignUp, 2, 0).key] {
        let sandbox = Sandbox::new(100, 2);
        let Serving { process, api } = sandbox.serve("");
        let (kept, dropped) = (payment(1, 0, 5, 0), payment(1, 2, 500, 1));
        [kept, dropped].iter().for_each(|operation| _ = api.takes(operation));
        drop(process);

        sandbox.world().strangers.push(2);
        sandbox.world().requests[1].key = key;
        fails_saying(sandbox.run(""), "does not have request 1 as block 1 does");
        rewind(&sandbox, 0);
        for _ in 0..2 {
            let Serving { process: _process, api } = sandbox.serve("");
            assert_eq!((api.takes(&kept), api.post(&text(&dropped)).0, api.balance(2)), (1, 422, BALANCE));
        }
        sandbox.serve("").api.takes(&payment(1, 2, 499, 1));
    }
}

/// The contract settles block 2 just after a rewind has taken it apart, and after another block has taken its number.
pub fn blocks_that_are_settled_outlast_a_rewind() {
    let sandbox = Sandbox::new(100, 2);
    drop(sandbox.serve(""));
    let (old, new) = (payment(1, 2, 5, 0), payment(2, 1, 7, 0));
    assert_eq!(sandbox.serve("").api.takes(&old), 2);
    drop(sandbox.serve(""));
    let blocks = sandbox.blocks();
    rewind(&sandbox, 1);
    assert_eq!(sandbox.serve("").api.takes(&new), 2);

    sandbox.settle(&blocks);
    let _ = std::fs::remove_file(sandbox.path("sealed.json"));
    let Serving { process, api } = sandbox.serve("");
    assert_eq!((api.get("status")["settled_block"].as_u64(), api.takes(&old), api.takes(&new)), (Some(2), 2, 3));
    assert_eq!((sandbox.blocks(), api.balance(1)), (blocks.clone(), BALANCE - 105 + 7));
    drop(process);

    fails_saying(rewinding(&sandbox, 1), "cannot be replaced");
    assert_eq!(sandbox.blocks(), blocks);
}
