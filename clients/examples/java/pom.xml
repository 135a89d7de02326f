<?xml version="1.0" encoding="UTF-8"?>
<!-- A program of its own, which is no part of Gavel's build. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>example</groupId>
  <artifactId>bidder</artifactId>
  <version>1</version>

  <dependencies>
    <dependency>
      <groupId>gavel</groupId>
      <artifactId>client</artifactId>
      <version>0.8.0</version>
    </dependency>
  </dependencies>
</project>
