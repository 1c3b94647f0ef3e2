//! A list of tokens that is still being copied.

use tutti_net::credentials::{TokenRole, Tokens};

#[test]
fn a_list_that_is_cut_short_anywhere_grants_nothing_else() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::create_dir(dir.path().join("coordinator")).unwrap();
    let mut tokens = Tokens::default();
    let token = tokens.add("tester", TokenRole::Submit, Some("inkwell-staging")).unwrap();
    tokens.save(dir.path()).unwrap();
    let path = dir.path().join("coordinator/tokens");
    let list = std::fs::read(&path).unwrap();
    for length in 0..=list.len() {
        std::fs::write(&path, &list[..length]).unwrap();
        let granted = Tokens::load(dir.path()).ok().and_then(|cut| cut.find(&token));
        assert_eq!(granted, tokens.find(&token).filter(|_| length == list.len()), "with {length} bytes");
    }
}
