-- The checksums of existing key functions, for which PostgreSQL 15 has no built-in
-- function. Each 32-bit value is an unsigned one in a bigint.

CREATE OR REPLACE FUNCTION pgrekey.compute_crc32(data bytea) RETURNS bigint LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
    -- The remainder of each 4-bit value under the reflected IEEE polynomial.
    remainders CONSTANT bigint[] := '[0:15]={0,498536548,997073096,651767980,1994146192,1802195444,1303535960,1342533948,
        3988292384,4027552580,3604390888,3412177804,2607071920,2262029012,2685067896,3183342108}';
    checksum bigint := 4294967295;
BEGIN
    FOR byte_index IN 0 .. pg_catalog.length(data) - 1 LOOP
        checksum := checksum # pg_catalog.get_byte(data, byte_index);
        checksum := (checksum >> 4) # remainders[checksum & 15];
        checksum := (checksum >> 4) # remainders[checksum & 15];
    END LOOP;
    RETURN checksum # 4294967295;
END $$;

-- A factor of 2^31 or more appears as that factor minus 2^32, so that no product overflows.
CREATE OR REPLACE FUNCTION pgrekey.compute_murmur3(data bytea) RETURNS bigint LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
    byte_count CONSTANT integer := pg_catalog.length(data);
    padded CONSTANT bytea := data || pg_catalog.int4send(0);
    hash bigint := 0;
    block bigint;
BEGIN
    FOR first_index IN 0 .. byte_count - 1 BY 4 LOOP
        block := pg_catalog.get_byte(padded, first_index) + 256 * pg_catalog.get_byte(padded, first_index + 1)
            + 65536 * pg_catalog.get_byte(padded, first_index + 2) + 16777216::bigint * pg_catalog.get_byte(padded, first_index + 3);
        block := (block * -862048943) & 4294967295;
        block := ((((block << 15) | (block >> 17)) & 4294967295) * 461845907) & 4294967295;
        hash := hash # block;
        IF first_index + 4 <= byte_count THEN
            hash := (((hash << 13) | (hash >> 19)) * 5 + 3864292196) & 4294967295;
        END IF;
    END LOOP;
    hash := hash # byte_count;
    hash := ((hash # (hash >> 16)) * -2048144789) & 4294967295;
    hash := ((hash # (hash >> 13)) * -1028477387) & 4294967295;
    RETURN hash # (hash >> 16);
END $$;

CREATE OR REPLACE FUNCTION pgrekey.encode_little_endian(value bigint) RETURNS bytea LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
    encoded bytea := pg_catalog.int8send(0);
BEGIN
    FOR byte_index IN 0 .. 7 LOOP
        encoded := pg_catalog.set_byte(encoded, byte_index, ((value >> (8 * byte_index)) & 255)::integer);
    END LOOP;
    RETURN encoded;
END $$;
