mod amounts;
mod decoders;
mod merkle;
mod paged_vector;
mod receipts;
mod samples;
mod wire_fixtures;
