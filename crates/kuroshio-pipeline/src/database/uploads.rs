//! Reserves the memory of a record upload before its chunks are fetched, and decodes a large one in a job.

use kuroshio_proto::Bundle;
use kuroshio_proto::transfer::ExportedOutcome;

use super::Database;
use super::batches::Interruption;
use crate::context::Context;
use crate::job::Task;
use crate::record_upload::{UploadedRecord, decode_chunks, list_chunks, measure_chunks};

/// The size up to which an upload is decoded on the event loop.
const MAX_INLINE_UPLOAD_BYTES: usize = 16 << 10;
/// The work of decoding and validating one byte.
const BYTE_WORK_NS: u64 = 32;
/// The copies of an upload besides its decoded form: the chunks, their concatenation and the record.
const COPY_COUNT: usize = 3;

/// The job of the next bundle of a database.
#[derive(Default)]
pub(super) enum UploadJob {
    #[default]
    Absent,
    Running,
    Finished(UploadedRecord),
}

impl Database {
    /// Returns the record of the upload `bundle`, which is the next one and has `sequence`.
    pub(super) fn decode_upload(
        &mut self,
        bundle: &Bundle,
        sequence: u64,
        context: &mut Context,
    ) -> Result<UploadedRecord, Interruption> {
        if let UploadJob::Finished(record) = std::mem::take(&mut self.upload_job) {
            return Ok(record);
        }
        let Some(size_bytes) = measure_chunks(bundle, &self.overlay)? else { return Ok(None) };
        let is_inline = size_bytes <= MAX_INLINE_UPLOAD_BYTES;
        let memory_bytes = COPY_COUNT * size_bytes + ExportedOutcome::compute_max_decoded_bytes(size_bytes);
        if !is_inline && !self.admit_expansion(memory_bytes, memory_bytes, context) {
            return Err(Interruption::Postponed);
        }
        let Some(chunks) = list_chunks(bundle, &self.overlay)? else { return Ok(None) };
        let cluster_version = context.config.cluster_version;
        if is_inline {
            context.work.charge_work(BYTE_WORK_NS * size_bytes as u64);
            return Ok(decode_chunks(chunks, sequence, cluster_version));
        }
        self.upload_job = UploadJob::Running;
        self.start_job(Task::DecodeUpload { chunks, sequence, cluster_version, record: None }, context);
        Err(Interruption::Postponed)
    }
}
