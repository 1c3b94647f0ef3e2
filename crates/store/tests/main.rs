//! The stores, and the calls between nodes.

mod bucket;
mod folder;
mod race;
mod remote;

#[tokio::test]
async fn memory_passes_the_suite() {
    tutti_testing::store::check(&tutti_store::Memory::default()).await;
}
