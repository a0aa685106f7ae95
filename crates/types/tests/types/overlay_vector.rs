use bexley_types::OverlayVector;
use proptest::prelude::*;

proptest! {
    #[test]
    fn behaves_like_a_vec_and_leaves_clones_unchanged(operations: Vec<(u8, u8)>) {
        let (mut vector, mut model) = (OverlayVector::<u8, 4>::default(), Vec::new());
        let mut clones = Vec::new();
        for (kind, value) in operations {
            let index = usize::from(value) % model.len().max(1);
            match kind % 8 {
                0 if !model.is_empty() => prop_assert_eq!(Some(vector.pop()), model.pop()),
                1..=3 if !model.is_empty() => (vector[index], model[index]) = (kind, kind),
                4 => clones.push((vector.clone(), model.clone())),
                5 => clones.truncate(usize::from(value % 2)),
                _ => {
                    vector.push(value);
                    model.push(value);
                }
            }
            prop_assert!((0..).map_while(|index| vector.get(index)).eq(&model));
            prop_assert_eq!(vector.len(), model.len());
        }
        for (clone, expected) in clones {
            prop_assert!(clone.into_elements().eq(expected));
        }
    }
}

#[test]
fn a_write_copies_only_its_element_until_the_clone_releases_the_segment() {
    let mut vector = OverlayVector::<u32, 256>::default();
    (0..512).for_each(|value| vector.push(value));
    let mut clone = vector.clone();
    let base_address = &raw const vector[5];
    (5..200).for_each(|index| vector[index] += 1_000);
    let is_shared = |index| std::ptr::eq(&vector[index], &clone[index]);
    assert_eq!([4, 5, 199, 200].map(is_shared), [true, false, false, true]);
    clone.release_previous_segment(256);
    vector[0] = 0;
    assert_eq!((&raw const vector[5], vector[5], vector[199]), (base_address, 1_005, 1_199));
}
