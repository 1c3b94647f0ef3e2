//! The connections to the members of a replicated ledger. They follow a member that has moved to another address.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use crate::bodies::{self, Holder, Place, Remote};
use crate::credentials::{self, Identity};
use crate::etcd::messages::{Member, MemberList, Status};
use crate::etcd::{Address, Client};

/// How long a member may take over a question that it answers from its memory.
pub const STATUS_TIME_MAX: Duration = Duration::from_secs(1);

/// Large transactions have their own connection to each member, so that small ones do not queue behind them.
#[derive(Clone, Copy)]
pub enum Traffic {
    Small,
    Bulk,
}

pub struct Members {
    pub identity: Identity,
    given: Vec<Address>,
    routes: Mutex<Vec<Route>>,
    holders: Vec<Remote>,
}

struct Route {
    address: Address,
    /// By [`Traffic`].
    clients: [Client; 2],
}

impl Route {
    fn new(address: &Address, identity: &Identity) -> Result<Self, credentials::Error> {
        let client = || Client::new(address, identity);
        Ok(Self { address: address.clone(), clients: [client()?, client()?] })
    }
}

impl Members {
    /// Connects when first used. Must be called inside a tokio runtime.
    pub fn new(given: &[Address], identity: &Identity) -> Result<Self, credentials::Error> {
        let tls = identity.connector(vec![bodies::PROTOCOL.into()])?;
        let holder = |(member, address): (usize, &Address)| {
            Remote::new(address.clone(), Place { member, members: given.len() }, tls.clone())
        };
        Ok(Self {
            identity: identity.clone(),
            given: given.to_vec(),
            routes: Mutex::new(given.iter().map(|address| Route::new(address, identity)).collect::<Result<_, _>>()?),
            holders: given.iter().enumerate().map(holder).collect(),
        })
    }

    pub fn count(&self) -> usize {
        self.given.len()
    }

    pub fn addresses(&self) -> Vec<Address> {
        self.routes().iter().map(|route| route.address.clone()).collect()
    }

    pub fn client(&self, member: usize, traffic: Traffic) -> Client {
        self.routes()[member].clients[traffic as usize].clone()
    }

    /// Each member's client for small calls.
    pub fn clients(&self) -> Vec<Client> {
        (0..self.count()).map(|member| self.client(member, Traffic::Small)).collect()
    }

    pub fn holders(&self) -> Vec<Arc<dyn Holder>> {
        self.holders.iter().map(|holder| Arc::new(holder.clone()) as _).collect()
    }

    /// Asks a working member where the others are, and goes there for each that does not answer at its given address.
    pub async fn follow_moves(&self, working: usize) {
        let Ok(list) = self.client(working, Traffic::Small).call(MemberList {}, STATUS_TIME_MAX).await else { return };
        self.follow(&list.members).await;
    }

    async fn follow(&self, list: &[Member]) {
        let announced = list.iter().filter_map(|it| Some((Address::in_member_name(&it.name)?, &it.peer_urls)));
        let mut announced = Vec::from_iter(announced.filter(|((member, _), _)| *member < self.count()));
        // Whoever was given other addresses for all the members reaches them in a way of its own, such as through tunnels.
        if announced.iter().all(|((member, address), _)| *address != self.given[*member]) {
            return;
        }
        // A recovery gives a lost voter a new address, perhaps at another place. Its name changes only once it has run there.
        announced.retain(|((_, address), peer_urls)| peer_urls.contains(&address.peer_url()));
        for ((member, address), _) in &announced {
            let given = &self.given[*member];
            self.reach_at(*member, if address != given && self.answers(given).await { given } else { address });
        }
    }

    async fn answers(&self, address: &Address) -> bool {
        let Ok(client) = Client::new(address, &self.identity) else { return false };
        client.call(Status {}, STATUS_TIME_MAX).await.is_ok()
    }

    fn reach_at(&self, member: usize, address: &Address) {
        let mut routes = self.routes();
        if routes[member].address != *address
            && let Ok(route) = Route::new(address, &self.identity)
        {
            tracing::warn!(member, %address, "a member of the ledger has moved; give this node the new list of members");
            routes[member] = route;
            self.holders[member].move_to(address.clone());
        }
    }

    fn routes(&self) -> MutexGuard<'_, Vec<Route>> {
        self.routes.lock().expect("no holder of the lock panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_name_of_a_lost_voter_leads_nobody_to_its_old_address() {
        let dir = tempfile::tempdir().unwrap();
        credentials::create(dir.path()).unwrap();
        // Each port is held, and refuses every call.
        let sockets = [(); 5].map(|()| tokio::net::TcpSocket::new_v4().unwrap());
        let [first, second, third, lost, moved] = sockets.each_ref().map(|socket| {
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            let port = socket.local_addr().unwrap().port();
            Address { host: "127.0.0.1".into(), client_port: port, peer_port: port, guard_port: port }
        });
        let entry = |place, named: &Address, at: &Address| Member {
            name: named.member_name(place),
            peer_urls: vec![at.peer_url()],
            ..Member::default()
        };
        let list = [entry(0, &first, &first), entry(2, &moved, &moved), entry(2, &lost, &second)];
        let members = Members::new(&[first, second, third], &Identity::load(dir.path()).unwrap()).unwrap();
        members.follow(&list).await;
        assert_eq!(members.addresses()[2], moved);
    }
}
