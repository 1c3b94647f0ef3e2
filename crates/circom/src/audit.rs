//! Comparing the assets that keys hold with those that their source gives today.

use std::collections::BTreeSet;

use tutti_circuit::{AssetHash, COMMON_ASSET, Recipe, SliceId, slice_asset};

use crate::files::WASM_ASSET;
use crate::hints;
use crate::slice::without_end_of_hints;
use crate::steps::cluster::SIGNALS_ASSET;
use crate::{Params, SetupError};

/// The names of the assets in which `stored` may differ from `own`, and yet be what some release made of the same source.
pub fn excused_assets(stored: &Recipe, own: &Recipe) -> Result<BTreeSet<String>, SetupError> {
    let (params, runs_in_cluster) = (Params::of(own)?, Params::of(stored)?.in_cluster.is_some());
    let stored = stored.assets.hashes();
    let is_excused = |name: &&String| match name.as_str() {
        WASM_ASSET => !stored.contains_key(*name),
        COMMON_ASSET | SIGNALS_ASSET => !runs_in_cluster && !stored.contains_key(*name),
        // A plain circuit's names only word its errors. Those of steps say which field of the state each value is.
        _ if name.starts_with("names-") => params.steps.is_none() || !(runs_in_cluster || stored.contains_key(*name)),
        _ => name.starts_with("vetted-"),
    };
    let mut excused = BTreeSet::from_iter(stored.keys().chain(own.assets.hashes().keys()).filter(is_excused).cloned());
    for slice in (0..params.shape.active).filter(|_| params.in_cluster.is_some()) {
        let name = slice_asset(slice);
        if stored.get(&name) != own.assets.hashes().get(&name)
            && stored.get(&name) == Some(&earlier_hash(own, &params, slice, runs_in_cluster)?)
        {
            excused.insert(name);
        }
    }
    Ok(excused)
}

/// Earlier releases left the source's digest out of slice 0. Those whose cluster ran no steps left the hints out too.
fn earlier_hash(own: &Recipe, params: &Params, slice: SliceId, has_hints: bool) -> Result<AssetHash, SetupError> {
    let source_bytes = if slice == 0 { params.source.len() } else { 0 };
    let hints_bytes = if has_hints { 0 } else { own.assets.read(&hints::asset(slice))?.len() };
    let has_links = params.several_sizes.iter().flat_map(|it| &it.relinked).any(|&(_, relinked)| relinked == slice);
    let asset = without_end_of_hints(&own.assets.read(&slice_asset(slice))?, source_bytes + hints_bytes, has_links);
    Ok(blake3::hash(&asset).into())
}
