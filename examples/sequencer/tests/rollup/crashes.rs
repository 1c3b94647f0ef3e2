//! Kills, torn files, rewinds, and starts against the wrong contract.

use std::fs;
use std::sync::Mutex;

use super::*;
use crate::fails_saying;

/// Users post without a pause, so each kill falls somewhere in the middle of a group, a close, a seal or a recovery.
pub fn nothing_that_was_acknowledged_is_lost_to_a_kill() {
    const USERS: u32 = 4;
    const KILLS: usize = 5;
    for round in 0..6 {
        let sandbox = Sandbox::new(24, USERS);
        // Each user's operations, with the block that each was promised.
        let promised = [const { Mutex::new(Vec::<(Operation, u64)>::new()) }; USERS as usize];
        let count = || promised.iter().map(|own| own.lock().unwrap().len()).sum::<usize>();
        let post_until_it_dies = |api: &Api, user: u32| {
            let own = &promised[user as usize - 1];
            loop {
                let nonce = own.lock().unwrap().len() as u32;
                let operation = payment(user, 1 + (user + nonce) % USERS, 1 + u64::from(nonce), nonce);
                match api.try_post(&text(&operation)) {
                    Some((200, answer)) => own.lock().unwrap().push((operation, answer["block"].as_u64().unwrap())),
                    Some((status, answer)) => return assert_eq!(status, 503, "{answer}"),
                    None => return,
                }
            }
        };
        for kill in 0..KILLS {
            let mut starting = Running(sandbox.run("").stdout(Stdio::null()).spawn().unwrap());
            std::thread::sleep(std::time::Duration::from_millis((7 * (round * KILLS + kill) % 60) as u64));
            assert!(starting.0.try_wait().unwrap().is_none());
            drop(starting);

            let (Serving { process, api }, enough) = (sandbox.serve(""), count() + 1 + (round + 6 * kill) % 29);
            std::thread::scope(|scope| {
                let (api, post) = (&api, &post_until_it_dies);
                let users = Vec::from_iter((1..=USERS).map(|user| scope.spawn(move || post(api, user))));
                while count() < enough && !users.iter().all(|user| user.is_finished()) {
                    std::thread::sleep(std::time::Duration::from_micros(200));
                }
                drop(process);
            });
        }
        let Serving { process: _process, api } = sandbox.serve("");
        let blocks = sandbox.blocks();
        assert!(count() >= KILLS);
        for own in &promised {
            let own = own.lock().unwrap();
            assert!(
                own.iter().all(|(operation, block)| blocks[*block as usize - 1].contains(operation)),
                "round {round}"
            );
            if let Some((last, block)) = own.last().filter(|(_, block)| block + 8 > blocks.len() as u64) {
                assert_eq!(api.takes(last), *block);
            }
        }
        eventually("the first blocks are saved", || sandbox.world().batches.len() == 4);
        assert!(!sandbox.world().has_conflict, "round {round}");
    }
}

pub fn a_torn_tail_is_left_out_and_other_damage_stops_it() {
    let sandbox = Sandbox::new(100, 1);
    let Serving { process, api } = sandbox.serve("");
    [0, 1].into_iter().for_each(|nonce| _ = api.takes(&payment(1, 0, 1, nonce)));
    drop(process);
    let whole = fs::read(sandbox.path("blocks/1.open")).unwrap();
    let start = whole[..whole.len() - 1].iter().rposition(|&byte| byte == b'\n').unwrap() + 1;
    let with = |at: std::ops::Range<usize>, byte: u8| {
        let mut bytes = whole.clone();
        bytes[at].fill(byte);
        bytes
    };
    let after_a_crash = |bytes: &[u8]| {
        let sandbox = Sandbox::new(100, 1);
        drop(sandbox.serve(""));
        fs::write(sandbox.path("blocks/1.open"), bytes).unwrap();
        // Only the lines before the last have been acknowledged.
        if !bytes.contains(&b'\n') {
            fs::remove_file(sandbox.path("acknowledged.json")).unwrap();
        }
        sandbox
    };
    let end = whole.len();
    // The disk may have got any of the last line's pages.
    let holes = [with(start..start + 90, 0), with(start + 90..end - 9, 0), with(end - 9..end, 0)];
    let cuts = [start + 1, start + 99, end - 2, end - 1].map(|length| whole[..length].to_vec());
    for torn in holes.iter().chain(&cuts) {
        let sandbox = after_a_crash(torn);
        let Serving { process: _process, api } = sandbox.serve("");
        assert_eq!([0, 1].map(|nonce| api.takes(&payment(1, 0, 1, nonce))), [1, 2]);
        assert_eq!((sandbox.blocks()[0].len(), &fs::read(sandbox.path("abandoned/torn-1.1.json")).unwrap()), (2, torn));
    }
    for nothing in [&[][..], &whole[..9]] {
        let sandbox = after_a_crash(nothing);
        assert_eq!(sandbox.serve("").api.takes(&payment(1, 0, 1, 0)), 1);
    }
    // What cannot be written is not acknowledged.
    let Serving { mut process, api } = sandbox.serve("");
    fs::write(sandbox.path("blocks/2.open"), "").unwrap();
    assert!(api.try_post(&text(&payment(1, 0, 1, 2))).is_none_or(|(status, _)| status == 500));
    assert_eq!(process.0.wait().unwrap().code(), Some(1));

    // The third of these joins two lines, as if they were one torn line.
    for damaged in [
        with(start - 9..start - 5, 0),
        with(end - 2..end - 1, b'}'),
        with(start - 1..start, 0),
        with(end - 1..end, b'*'),
    ] {
        let sandbox = after_a_crash(&damaged);
        fails_saying(sandbox.run(""), "1.open is damaged");
        assert_eq!(fs::read(sandbox.path("blocks/1.open")).unwrap(), damaged);
    }
}

pub fn a_rewind_puts_back_all_that_did_not_depend_on_a_changed_request() {
    let sandbox = Sandbox::new(100, 2);
    drop(sandbox.serve(""));
    let Serving { process, api } = sandbox.serve("");
    let finalize = |more: &[Operation]| {
        let mut world = sandbox.world();
        world.requests.extend(more);
        world.finalized = world.requests.len();
    };
    let before_the_exit = payment(2, 1, 9, 0);
    api.takes(&before_the_exit);
    finalize(&[request(Kind::SignUp, 3, BALANCE), request(Kind::Exit, 2, 0)]);
    eventually("the requests are served", || api.get("status")["requests"] == 4);
    let kept = payment(1, 2, 5, 0);
    assert_eq!([kept, payment(1, 3, 5, 1), payment(3, 1, 5, 0)].map(|operation| api.takes(&operation)), [2; 3]);
    drop(process);

    // Somebody else now has account 3.
    sandbox.world().requests[2].key = request(Kind::SignUp, 4, 0).key;
    fails_saying(sandbox.run(""), "does not have request 2 as block 2 does");
    rewind(&sandbox, 1);
    let returned = fs::read(sandbox.path("returned.json")).unwrap();
    drop(sandbox.serve(""));
    // As if that run had died before it put the file away.
    fs::write(sandbox.path("returned.json"), returned).unwrap();
    let Serving { process: _process, api } = sandbox.serve("");
    let block = &sandbox.blocks()[1];
    assert_eq!((block.len(), block[0], block[2].kind, block[3]), (4, before_the_exit, Kind::Exit, kept));
    assert_eq!([1, 2, 3].map(|account| api.balance(account)), [BALANCE + 9 - 105, 5, BALANCE]);
    assert!(!sandbox.path("returned.json").try_exists().unwrap());
}

pub fn a_rewind_waits_for_requests_that_a_reorg_has_only_moved() {
    let sandbox = Sandbox::new(100, 2);
    sandbox.world().requests.push(request(Kind::Deposit, 1, BALANCE));
    sandbox.world().finalized = 3;
    let Serving { process, api } = sandbox.serve("");
    let promised = [payment(2, 1, 5, 0), payment(1, 2, BALANCE + 1000, 0), payment(1, 2, 1, 1)];
    promised.iter().for_each(|operation| _ = api.takes(operation));
    drop(process);

    // The deposit has lost its place to a stranger's, and nothing after the first sign-up is final again yet.
    sandbox.world().requests.insert(2, request(Kind::Deposit, 2, 1));
    sandbox.world().finalized = 1;
    fails_saying(sandbox.run(""), "run `rewind 0`");
    rewind(&sandbox, 0);
    let Serving { process: _process, api } = sandbox.serve("");
    assert_eq!(api.post(&text(&payment(1, 0, 1, 0))).1["code"], "busy");
    sandbox.world().finalized = 3;
    eventually("the first payment is back", || api.get("accounts/2")["nonce"] == 1);
    sandbox.world().finalized = 4;
    eventually("the others are back", || api.get("accounts/1")["nonce"] == 2);
    assert_eq!(promised.map(|operation| api.takes(&operation)), [1; 3]);
}

pub fn it_serves_only_a_contract_that_can_settle_its_blocks() {
    let sandbox = Sandbox::new(100, 1);
    let elsewhere = sandbox.args.replace(&stand_ins::CONTRACT.to_string(), &format!("0x{}", "11".repeat(20)));
    // The node may only be behind the deployment.
    let elsewhere = Sandbox { args: elsewhere, ..Sandbox::new(100, 1) };
    let (_waiting, says) = elsewhere.start_logged("");
    says("shows no rollup's contract");

    // Another operator has settled the sign-up, and this one goes on from a rebuilt state.
    let mut rebuilt = State::empty(0);
    rebuilt.apply(&[request(Kind::SignUp, 1, BALANCE)]).unwrap();
    sandbox.world().settled = rebuilt.checkpoint_words();
    sandbox.world().head = 1;
    fails_saying(sandbox.run(""), "tutti rollup rebuild");
    rebuilt.save(&sandbox.path("state"), &rebuilt.snapshot()).unwrap();
    let serve = || {
        let mut command = sandbox.run("");
        command.stderr(Stdio::piped());
        Serving::start(command)
    };
    let serving = serve();
    sandbox.world().is_root_torn = true;
    sandbox.wait_for_a_look();
    assert_eq!(serving.api.takes(&payment(1, 0, 1, 0)), 1);
    sandbox.world().is_frozen = true;
    assert!(serving.last_words().contains("the contract is frozen"));
    sandbox.world().is_frozen = false;

    // The settler may be ahead of the receipts.
    let mut after = rebuilt.with_domain(stand_ins::domain());
    after.apply(&[payment(1, 0, 1, 0)]).unwrap();
    sandbox.world().settled = after.checkpoint_words();
    let serving = serve();
    assert_eq!(serving.api.get("status")["settled_block"], 1);
    sandbox.world().settled[0][31] ^= 1;
    assert!(serving.last_words().contains("none of this folder's blocks ends"));

    let without = sandbox.args.split_at(sandbox.args.find("--url").unwrap()).1;
    fails_saying(sequencer(sandbox.dir.path(), &format!("run {without}")), "give --rpc");
    let other = State::<RollupRules>::load(&sandbox.path("state")).unwrap().with_domain(5);
    other.save(&sandbox.path("state"), &other.snapshot()).unwrap();
    fails_saying(sandbox.run(""), "another contract's");
}
