//! The Reed-Solomon parity of a fragmented message. Performs no I/O.

use std::collections::BTreeMap;

use bytes::Bytes;
use reed_solomon_simd::Error;
use reed_solomon_simd::engine::{
    DefaultEngine, Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, tables,
};
use reed_solomon_simd::rate::{HighRateDecoder, HighRateEncoder, RateDecoder, RateEncoder};

use super::datagram::FragmentLayout;

/// Evaluates the erasure locator only at the positions of the fragments, which suffices for a [`HighRateDecoder`].
/// [`DefaultEngine`] evaluates it at all 65,536 field elements, which takes longer than the rest of a repair.
struct TruncatingEngine(DefaultEngine);

impl Engine for TruncatingEngine {
    fn fft(
        &self,
        data: &mut ShardsRefMut,
        position: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.0.fft(data, position, size, truncated_size, skew_delta)
    }

    fn ifft(
        &self,
        data: &mut ShardsRefMut,
        position: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        self.0.ifft(data, position, size, truncated_size, skew_delta)
    }

    fn mul(&self, data: &mut [[u8; 64]], factor_logarithm: GfElement) {
        self.0.mul(data, factor_logarithm)
    }

    /// Replaces each flag with the logarithm of the product of its position's differences from the other erased positions.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], truncated_size: usize) {
        let logarithms = &tables::get_exp_log().log;
        let erased_positions =
            Vec::from_iter((0..truncated_size).filter(|&position| erasures[position] != 0));
        for (position, value) in erasures[..truncated_size].iter_mut().enumerate() {
            let differences =
                erased_positions.iter().map(|erased| erased ^ position).filter(|&difference| difference != 0);
            let sum: u32 = differences.map(|difference| u32::from(logarithms[difference])).sum();
            *value = (sum % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}

/// Builds the lookup tables, which would otherwise delay the first fragmented message.
pub(super) fn initialize_parity_tables() {
    DefaultEngine::new();
}

/// Appends the parity of the padded originals in `fragments`.
pub(super) fn append_parity(layout: FragmentLayout, fragments: &mut Vec<u8>) -> Result<(), Error> {
    let FragmentLayout { fragment_bytes, parity_count, .. } = layout;
    let mut encoder = HighRateEncoder::new(
        layout.count_originals(),
        parity_count,
        fragment_bytes,
        DefaultEngine::new(),
        None,
    )?;
    fragments.chunks(fragment_bytes).try_for_each(|fragment| encoder.add_original_shard(fragment))?;
    encoder.encode()?.recovery_iter().for_each(|fragment| fragments.extend_from_slice(fragment));
    Ok(())
}

/// Completes `message`, which has the padded originals among the received `fragments` at their offsets.
pub(super) fn restore_originals(
    layout: FragmentLayout,
    fragments: &BTreeMap<usize, Bytes>,
    message: &mut [u8],
) -> Result<(), Error> {
    let FragmentLayout { fragment_bytes, parity_count, .. } = layout;
    let (original_count, engine) = (layout.count_originals(), TruncatingEngine(DefaultEngine::new()));
    let mut decoder = HighRateDecoder::new(original_count, parity_count, fragment_bytes, engine, None)?;
    for (&index, fragment) in fragments {
        match index.checked_sub(original_count) {
            Some(parity_index) => decoder.add_recovery_shard(parity_index, fragment)?,
            None => {
                decoder.add_original_shard(index, &message[index * fragment_bytes..][..fragment_bytes])?
            }
        }
    }
    for (index, fragment) in decoder.decode()?.restored_original_iter() {
        message[index * fragment_bytes..][..fragment_bytes].copy_from_slice(fragment);
    }
    Ok(())
}
